# One new member made a state delta ship a whole set

**Found by** an independent tester (a model).

**Symptom.** 20 new members of 20 sets shipped 191 MiB, which was all 200,000 members.

**Cause.** Only keys had a change epoch, so a delta encoded every member of a changed key.

**Fix.** Each node of the trie behind sets, maps and tallies has the epoch of its last change, in bytes that were padding. The store gives a value the
epoch before it changes it, and a map or record passes that on to the value that it changes. Of a value of over 16 KiB, a state delta omits the nodes that are older
than its base. The receiver has those, by the argument that lets it omit unchanged keys. A node that was built without an epoch counts as changed. The script
now ships 0.2 MiB. No format changes: the result is a piece of the value, which every release joins.

**Cost.** One comparison for each update of a collection, and one store for each level of its trie; not measured. A changed member brings the up to 31 others of its leaf.

**Limits.** Checkpoints and cold files keep one epoch for a key. So a source that has restarted or evicted a key since it changed it still ships all of it. So
does a delta with a changed `slots` or `top` value, whose size the schema bounds.

**Tests.** `repair/one_member_ships_whole_key`, `delta_has_only_the_changed_parts_of_large_values` and `resumed_iteration_of_changes_has_every_later_entry`.
