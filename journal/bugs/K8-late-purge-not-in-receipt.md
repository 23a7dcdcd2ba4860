# A receipt omitted a document that lost its only leaf

## Found by

The limits that [the design of the fences](../order-fences.md) recorded, checked by a model that had not written it.

## Symptom

An unacknowledged matching edit replaces a saved leaf when its copy returns. The order purges the edit, no leaf remains, and the receipt counted
nothing.

## Cause

The search for late leaves recorded nothing.

## Fix

The first fix took the loss of the document as unavoidable, and only reported it. The order now
[fails instead of purging such an edit](N38-late-purge-removes-saved-document.md).

Before each late purge, the order now adds a keyed digest of the id to `late_purge_digests` in its receipt. A set stays exact when a search is
repeated, and a count would not.

## Cost

One write of the receipt for each page with late leaves, and 67 bytes for each document.

## Test

`LateWriteTest.receiptListsADocumentWhoseOnlyLeafWasAnUnsavedMatch`
