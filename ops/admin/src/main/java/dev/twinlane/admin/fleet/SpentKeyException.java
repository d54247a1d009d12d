package dev.twinlane.admin.fleet;

import dev.twinlane.io.BadInputException;

/**
 * A refusal that the strategy has recorded under the request's key. Any other refusal speaks for
 * one try. This one says that no try with that key has done anything, or ever will.
 */
public final class SpentKeyException extends BadInputException {
  private static final long serialVersionUID = 1L;

  SpentKeyException(String message) {
    super(message);
  }
}
