package dev.twinlane.engine.sandbox;

/** Ends an event that passed a budget. Catching it does not save the event. */
public final class BudgetExceeded extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public BudgetExceeded(String message) {
    super(message);
  }
}
