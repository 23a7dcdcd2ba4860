package io.purgedb.coordinator.admin;

/** The result of {@link AdminService#acceptLoss}: how many copies return to service. */
public record AcceptedLoss(int copyCount) {}
