# Containers and Kubernetes

## The problem

An independent test, run by a model, found that a StatefulSet with the default policy and `/_up` as its readiness probe never starts: the first pod is not ready without the second, which waits for it.
There was no liveness probe, `node.yaml` could not take a pod's ordinal, the guide required the host's `/dev/shm`, the JVM cached a peer's address for 30 s, and the HTTP idle timeout had no setting.

## Decisions

| Question | Options | Decision |
|---|---|---|
| Syntax of a variable | `${NAME}`, or `${env:NAME}` | The latter. The former occurs in a `key_command` that runs a shell, and is refused as a secret because it shows an unexpanded template |
| When to expand | In the text, or in the parsed values | In the values, so a secret with `#` or a line break stays text. Six settings become integers; a zone `01` stays a string |
| The node's id | An entry script that parses the host name, or the label `pod-index` | The label. The entry point is then the launcher, and `kubectl exec` has the same environment |
| Zones | One StatefulSet with a spread constraint, or one for each zone | One for each zone, because a member's zone is fixed and a spread does not bind an ordinal to one |
| Updates | Rolling, or `OnDelete` | `OnDelete`: three StatefulSets would roll at once, and no probe replaces `safe-to-stop` |
| Markers | The host's `/dev/shm`, a volume, or the pod's memory | The pod's memory. On a volume they would roll back with the data that they attest. A new pod therefore costs a reboot |
| Drain | A delay inside the node after SIGTERM, or `preStop` | `preStop`. The node already finishes requests and ends feeds, and a delay would slow every other stop |
| Workers from the cgroup | At the first start, or never | Not built. The count is fixed with the data directory, so the manifest names it |

The number of JavaScript processes does not follow the memory limit either. Fewer than six would let views take the processes of validation functions.

## What was tested

`bench/scripts/measure-pod-restart` runs the manifest's `node.yaml`, with TLS and encryption, in three processes. It replaces only paths, ports and the addresses to bind.
A lone node answered 200 to `/_live` and 503 to `/_up`. Each node, and then all three, restarted without markers and with a new address behind its name, and still had a saved document.

| One run each, at a load average of about 90 | Seconds until live | Further seconds until all are ready |
|---|--:|--:|
| Without the JVM's cache of addresses | 10 to 16 | 0.2 to 0.5 |
| With it | 14 to 21 | 0.2 to 0.3 |

**The control did not reproduce the delay from the cache,** perhaps because the starts took so long on that machine. So the change of the cache has no test that fails without it.

**No image was built, and no Kubernetes ran.** The processes had no namespaces or cgroups, and their user and root file system were not restricted. A unit test checks that each StatefulSet's first pod is a member in its zone; nothing validated the manifest against the API's schema.
