# A damaged history passed the check

**Found by.** A model tester of the operator's tools.

**Symptom.** One flipped bit in the key `limits` of `manifest.json` turned a failed verdict into a pass. A dropped or repeated block gave a
verdict instead of an error.

**Cause.** The manifest had no checksum, and each block's checksum covered that block alone.

**Fix.** History format 2 ends the manifest with a CRC of its bytes, and continues each block's CRC from the previous one. Version 1 is read
as before, because nothing in it can show such damage.

**Cost.** Older binaries refuse a new history, and a manifest cannot be edited.

**Test.** `TestEveryFlippedBitOfAManifestIsRefused` and `TestDroppedOrRepeatedBlockIsRefused` in `internal/history`.
