# A banned player was paid if a hash tag enclosed several fields of a key layout

**Found by** a review of the code (a model).

**Symptom.** Under the layout `w:{day}/{player}`, the prize of `w:{09/eve}` was paid although `eve` was banned.

**Cause.** The layout matched the braces as parts of the fields, so the player was `eve}`.

**Fix.** Each layout up to the first that matches is also matched against the key without the braces of its tag. Each further player is a
candidate of its own, because `eve}` is a valid name too, and a verdict cannot be undone.

**Failed attempt.** Accepting every such player made `w:{09}/{team}eve` ambiguous. The removed brace must be at the start or the end of the player.

**Cost.** If only one candidate is banned, the event gets no verdict until the operator adds the layout `w:{{{day}/{player}}}`, or fills the verdict.
Such an event needs one or two more reads.

**Tests.** `connectors/layout_inside_hash_tag_pays_banned_player`, `lists_each_reading_of_the_players_name`.
