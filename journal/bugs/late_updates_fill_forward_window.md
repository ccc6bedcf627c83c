# Batches that wait for seals fill the forward window of a learner

**Found by** an independent tester (a model).

**Symptom.** In a cut-off region, two batches of 2.4 MB each had one late `FILL`. The idle learner then refused another client's
batch of 0.5 MB with `OVERLOADED`.

**Cause.** `Window::record_reply` in `updates/forward/window.rs` freed the bytes of a request only at a reply, although the target
had received them long before. That reply takes 3.5 s, and a request of over 64 KiB is shed after 1 s. The reply to a small request
frees the window, so other traffic of that learner hid the bug.

**Fix.** Probes share the connection of forwarded requests. While requests wait for a window, it frees every message that was sent
before an answered probe. No message has changed.

**Cost.** The blocked batch waits for the next probe. An overloaded target that still answers probes gets more requests, and sheds them itself.

**Tests.** `limits/late_updates_fill_forward_window`, and `answered_probe_frees_only_the_messages_that_were_sent_before_it`.
