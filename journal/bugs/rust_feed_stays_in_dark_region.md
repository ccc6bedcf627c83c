# The Rust client's feed query stayed in a cut-off region

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** It got only empty pages, although another listed region had the event.

**Cause.** The client changes its replica only after an error or a wait that ends early, and the dark region gave neither.

**Fix.** [The dark region replies `LAGGING`](python_feed_stays_in_dark_region.md).

**Tests.** `rust_feed_stays_in_dark_region`.
