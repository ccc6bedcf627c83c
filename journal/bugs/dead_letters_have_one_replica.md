# One lost NATS disk lost all dead letters

**Found by** an independent tester (a model).

**Symptom.** The source stream had three replicas, and the stream of its dead letters had one.

**Cause.** The connector created that stream with the default settings.

**Fix.** It copies the number of replicas and the placement from the source stream, and raises the number for a stream that it
created earlier. A stream that the operator has created is left alone.

**Tests.** `connectors/dead_letters_have_one_replica`.
