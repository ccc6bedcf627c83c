# A hash tag hid a player from a ban

**Found by** an independent tester (a model).

**Symptom.** After `MAX bans:ada 1`, the prizes of `wins:{ada}` and `race:{cup}ada` were paid.

**Cause.** The placeholders kept the tag, so the sink read other keys.

**Fix.** It reads the ban both with and without the tag (`sink/ban_keys.rs`).

**Cost.** Braces always count as a hash tag, so a ban of `eve` also covers a player named `{clan}eve`.

**Tests.** `connectors/hash_tag_escapes_ban`.
