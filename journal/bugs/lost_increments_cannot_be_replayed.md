# The increments of a lost region could not be replayed

- **Found** by an independent tester (a model).
- **Symptom:** every replayed increment got `WRONGREGION`, which named a region that no longer existed. No reply told which had survived.
- **Cause:** a writer is valid only in the region of its issuer.
- **Partial fix:** once that region has no member and no open stream, its table of dots is final. Another region then replies `DUPLICATE` to a dot that
  has counted, and `EXPIRED` to any other, which the operator sends again with a new writer.
- **Open:** the replay under the same dots, which the script of this name expects. Exactly one other region would have to inherit the writer. That region
  can be lost in turn, and a region with one failure group left can resume its writers, so this needs a handover and its model. It was not built.
- **Test:** `lost_writer_is_redirected_to_destroyed_region`.
