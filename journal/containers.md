# Starting from a volume

**Problem.** A container needed a script: run `init` only on an empty volume, copy the key out of its Secret, and create `founding.allowed` exactly once.

**Rejected.** An entrypoint script needs a shell in the image. A `serve --init` that writes `config.toml` and copies the files would freeze the first start's variables, ignore a refreshed ConfigMap, and leave the secret on the volume.

**Built.** `--network-file` and `--key-file` are read in place at each start, and the first makes `config.toml` optional. Without that flag a missing `config.toml` is still an error, since its defaults would turn a client into a server. A generated key is linked into place, so a crash leaves a whole key or none.

**Founding.** A variable that allows a founding would stay in the manifest, and found a second history under the same network id after a loss of all volumes. So the variable is a deadline, at most 24 h ahead.

**A wrong guess.** The test first crashed all pods and wiped one server's volume at the same time, and expected readiness. The server returned with a new key, so the others waited for its former self and named `membership waive`. That is the documented rule for a replica that never returns (bug 149), and the manual now says that a lost volume is a lost server.

## Ports of test networks

A test once failed because another test process had taken the port of a stopped peer. The registry of reserved ports was in `TMPDIR`, so processes with different values did not share it. It is now in `/tmp`. The failure's log was not kept; this is the only cause that reading the allocator showed.
