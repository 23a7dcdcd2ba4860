# One pipeline for clients' edits

**Problem.** Ten decorators of `DocumentService` were assembled in five files, three of them in `http/`. No file showed their order, no decorator knew the caller,
and the simulator's workload ran only the one for design documents. Bulk and single writes of one local document used separate queues.

| Option | Result |
|---|---|
| List the decorators in one factory | Shows the order, but rights, validation and an access log need the caller, so each request would build its own decorators around shared state |
| Add a context to `DocumentService.edit` | The server's own edits, such as order records, have no caller and must bypass the stages |
| Stages that receive a context and the remaining chain, as in OkHttp's interceptors | Chosen |

`EditStage.appliesTo` lets an ordinary write skip every stage without a future of its own. The cost was not measured.

The simulator's random workload and its attachment and suppression scenarios use the pipeline. Scripted protocol scenarios call the coordinator directly, because they control each message.
