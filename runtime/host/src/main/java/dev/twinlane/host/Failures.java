package dev.twinlane.host;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;

/** Puts failures into words for an operator. */
public final class Failures {
  private Failures() {}

  /** Returns one line that says what went wrong. */
  public static String reason(Throwable failure) {
    Throwable cause = unwrap(failure);
    String message = cause.getMessage();
    if (cause instanceof NoSuchFileException) {
      message += ": no such file or directory";
    } else if (cause instanceof AccessDeniedException) {
      message += ": permission denied";
    } else if (cause instanceof FileAlreadyExistsException) {
      message += ": a file is in the way";
    } else if (cause instanceof OutOfMemoryError) {
      message = "out of memory: " + message;
    } else if (isBug(cause)) {
      message = cause.toString();
    } else if (cause instanceof ClosedChannelException) {
      message = "the connection or file was closed";
    } else if (message == null) {
      // SocketTimeoutException becomes "socket timeout".
      String kind = cause.getClass().getSimpleName().replaceAll("^Stackless|Exception$", "");
      message = kind.replaceAll("(?<=[a-z])(?=[A-Z])", " ").toLowerCase(Locale.ROOT);
    }
    // Netty puts the name of the system call first, as in "finishConnect(..) failed: ".
    return message
        .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "")
        .replaceAll("\\s*\\R\\s*", " ");
  }

  /** Returns whether a failure is the program's own fault, so that its stack trace matters. */
  public static boolean isBug(Throwable failure) {
    Throwable cause = unwrap(failure);
    return !(cause instanceof IOException
        || cause instanceof BadInputException
        || cause instanceof OutOfMemoryError);
  }

  /** Returns 2 for a user's mistake and 1 for anything else. */
  public static int exitCode(Throwable failure) {
    return unwrap(failure) instanceof BadInputException ? 2 : 1;
  }

  private static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof UncheckedIOException && cause != null ? cause : failure;
  }
}
