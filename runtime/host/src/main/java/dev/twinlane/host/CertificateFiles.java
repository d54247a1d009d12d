package dev.twinlane.host;

import dev.twinlane.io.BadInputException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;

/** The files of a directory of certificates: for each name a {@code .crt} and a {@code .key}. */
public final class CertificateFiles {
  /** The name under which the authority's own files are kept. */
  public static final String AUTHORITY = "ca";

  private CertificateFiles() {}

  /** Reads one name's certificate, or throws {@link BadInputException}. */
  public static X509Certificate read(Path directory, String name) {
    return Identity.readCertificate(certificateFile(directory, name));
  }

  /** Returns what tells a certificate from any other, as a list of revoked ones holds it. */
  public static String serial(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  public static Path certificateFile(Path directory, String name) {
    return directory.resolve(name + ".crt");
  }

  public static Path keyFile(Path directory, String name) {
    return directory.resolve(name + ".key");
  }
}
