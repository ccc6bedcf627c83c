# Batches that wait for seals fill the forward window of a learner

**Found by** an independent tester (a model). It is open.

**Symptom.** In a cut-off region, two batches of 2.4 MB each had one late `FILL`. The idle learner then refused another client's
batch of 0.5 MB with `OVERLOADED`.

**Cause.** `Window::record_reply` in `updates/forward/window.rs` frees the bytes of a request only at a reply, although the target
has received them long before. That reply takes 3.5 s, and a request of over 64 KiB is shed after 1 s. The reply to a small request
frees the window, so other traffic of that learner hides the bug.

**Test.** `limits/late_updates_fill_forward_window`.
