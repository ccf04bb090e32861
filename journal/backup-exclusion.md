# Two backups to one S3 location

A backup must not replace a complete one. `If-None-Match: *` on the manifest ensures that, but some S3 services ignore or reject the header.

| option | result |
|---|---|
| Check for a manifest, then write it | Two simultaneous backups can both succeed ([K10](bugs/K10-backups-without-conditional-writes.md)). |
| Agree through plain objects, as 0.5.0 did (c303037a) | 107 lines of consensus that only such services ran. It needed reads that reflect completed writes, which it could not check, and it left objects that the user had to delete with the manifest. |
| **Require the header, or `--single-writer`** | The default is safe on every service. The user of such a service must pass a flag. |

The probe now runs before the copy. Where 0.5.0 had it, at the manifest, a refusal would have come after all records had been uploaded.
With the flag, the check for a manifest before and after the copy remains, so only backups that finish within one request of each other could collide. [L802](bugs/L802-single-writers-replace-a-manifest.md) has closed that.
