# TLS

Both listeners use Netty's `SslHandler` on statically linked BoringSSL, which works on direct buffers and needs no
system library. The JDK's provider was not measured. The handshake by the cluster secret stays, inside TLS: it also
compares the node id and the worker count.

## Cost

Three clusters ran at the same time, so that they shared the same noise: 3 nodes of one worker, q=128 with the text
index, 30,000 documents, open loop at 8,000 requests/s, 20 s per run, P-256 certificates. The load average was 65 to 113
on 32 cores, and the clusters reached only 4,600 to 9,100 requests/s.

| TLS | Server CPU per request, us | Added, us |
|---|---|---|
| None | 230, 233, 246, 210 | |
| Clients | 256, 248, 277, 219 | 25, 15, 31, 9 |
| Clients and nodes | 273, 268, 264, 232 | 43, 35, 18, 22 |

In the fourth run, a CPU-time profile of one node with both had 108 of 1,159 samples in TLS code, or 9%, which agrees
with that run's 11%. Of these, 64 were inside BoringSSL's write and read calls. At this rate few messages share a frame,
so the cost between nodes should fall under load. That needs a run on an idle machine.

## Failures

- Netty builds a context from a key that does not belong to the certificate. The node then started, and only handshakes
  could have failed. It now runs one handshake in memory at start.
- The load generator could not trust a private authority, and its set-up client had a TLS context of its own.
