# Authorization at the commit, and requests that outlive their outcome

## Problem

Three faults had one cause: a gateway decided, and a replicated group later committed without checking again.

- A token that was revoked through one gateway created a lasting admin through another, from its cache.
- A submission that waited in a paused gateway's socket buffer recreated a program that had been completed and deleted, with the same pair IDs.
- A retry was refused with 429, and the first attempt then started the program.

## Options

| Option | Why not |
|---|---|
| Read the credentials linearizably before every change | A gateway can pause between the read and the commit. It is kept for cancel, delete and retention, as cover for a shard that missed a revocation. |
| Tickets that expire in log time, and a revocation that waits them out | Every revocation takes the ticket's lifetime, and a compilation can take 120 s. |
| Stamp each request with the shard's log time on arrival | One more round trip per submission. It also misses the main case: a request in a socket buffer is stamped after the pause. |
| Replicate the users to every shard | A second copy to keep consistent, where one number per user suffices. |

## Decision

- The catalog checks the caller's token hash when it applies a change. A retransmission whose first copy replaced the caller's own token or role is
  recognized by its result already being in place.
- A shard's change carries the version of the credentials that authorized it. A revocation commits a minimum version in every shard before it is
  acknowledged, which [at first](bugs/revocation-acknowledged-early.md) waited at most 2 s. The version follows log time, so a catalog that lost its log can exceed it again.
- A deleted program leaves a tombstone. Nothing in a plain HTTP request tells a late copy from a new use of the key, so the key stays used.
- A possible retry is refused only after its shard has committed the refusal. A later request must name that refusal, which a gateway does only if the
  request is younger. The gateway knows when its event loop last ran, so it dates a request that it reads after a stall from the start of the stall.
  A first attempt that is accepted pays nothing for any of this.

While writing the tests I found a fourth case. A change of weight read the whole user and wrote it back, so it could restore a role that had just been
withdrawn. Each field is now changed and ordered by itself.

## Limits

A stall under 0.25 s is not noticed, so two requests that a client sends concurrently can still be decided in either order. Refusals that happen before the
body is read cannot commit anything, and are answered with 503 if the request may be a retry.
