# Reloading and revoking certificates

**Problem.** In v0.2.0 a renewal needed a restart of every process, and a change of authority three. A leaked key worked until then, even after its identity had a new one. Nothing reported an expiry.
Certificates from an organisation's authority were refused, for their intermediate, their SPIFFE name or the mode of a mounted key.

| Question | Chosen | Not chosen |
|---|---|---|
| When to reload | Read the four files once a second and compare their bytes. A client does so before a handshake, so the library has no goroutine for it. | `inotify` misses a swapped symbolic link and network file systems. SIGHUP needs the operator to find every process. |
| What a revocation names | The public key, or a serial from a CRL | Only serials: a tree keeps no record of earlier renewals of a key, so those would have stayed valid. The identity's name: the application could never get a new key. Our authority of v0.2.0 cannot sign a CRL either. |
| Ending open connections | Each read and write compares one pointer with the list that it last checked. | A table of connections costs memory and a lock for each of 50,000. An idle connection now stays until its next byte, which it never gets. |
| Expiry of open connections | Ignored | They were all opened with the same certificate, so all would close at once. |
| The role in an outside certificate | A URI with `cutover` in it | The common name: a shared authority may give anyone the name `orchestrator`. |
| Reporting expiry | The command's own handshakes | A status field would have missed the orchestrators and the operator. |

The list reloads apart from the key. Otherwise the directory of a revoked server, which has no key, would have kept that server's old list too.

A first version checked an open connection against the certificates that its peer had presented. That missed a revoked root, which is the case of a leaked `ca.key`.
