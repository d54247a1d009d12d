package dev.twinlane.host;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertificateException;
import java.util.Locale;

/** Says in plain words why TLS failed. */
final class TlsFailures {
  private TlsFailures() {}

  static String explain(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return "its certificate is not a valid one of this cluster";
      }
    }
    if (failure instanceof NotSslRecordException) {
      return "it does not speak TLS";
    }
    String detail = Failures.reason(failure);
    String lower = detail.toLowerCase(Locale.ROOT);
    if (lower.contains("certificate") || lower.contains("unknown_ca")) {
      return lower.contains("alert")
          ? "it refused this node's certificate; do both belong to the same cluster?"
          : "it has no certificate of this cluster";
    }
    return "TLS failed: " + detail;
  }
}
