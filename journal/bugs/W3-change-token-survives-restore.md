# A change token survived a restore into a new cluster

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

A feed from the lost cluster's token omitted all restored documents and up to half of the new ones.

## Cause

The fingerprint hashed the hash key and the database id, a small number that repeats in a new cluster.

## Fix

Each restored database gets a random property, which is part of the fingerprint and outlives a deletion.

## Rejected options

Hashing the cluster id, which would restart every feed at the upgrade.

## Cost

One more property for each restored database.

## Test

`ChangeTokenTest.tokenOfTheOriginalRestartsTheFeedOfARestoredDatabaseWithTheSameId`
