# A prompt panics on a closed pipe (K33)

**Found by** the project's own review, as K33.

**Symptom.** A command that asks for confirmation exited with 101 if the reader of its standard error had exited.

**Cause.** `printing.rs` replaced the other printing macros, but not `eprint!`.

**Fix.** It replaces that too.

**Tests.** `deployment/prompt_panics_on_closed_pipe`.
