# N154: a repeated `import --update` fails on attachment stubs

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The repetition of an interrupted import reported each stored line with a stub as a conflict, and stopped before the remaining lines. So did lines with `"_attachments":{}` or `"_deleted":false`.

**Cause.** The comparison with the stored document required `data`, which a stub lacks, and counted default values as content.

**Fix.** A stub equals the stored attachment of its name unless it gives another digest or content type. Default values are ignored.

**Cost.** None.

**Test.** `ImportLineTest`.
