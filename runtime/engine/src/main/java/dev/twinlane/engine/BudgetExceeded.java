package dev.twinlane.engine;

/** Ends an event that passed a budget. Catching it does not save the event. */
final class BudgetExceeded extends RuntimeException {
  private static final long serialVersionUID = 1L;

  BudgetExceeded(String message) {
    super(message);
  }
}
