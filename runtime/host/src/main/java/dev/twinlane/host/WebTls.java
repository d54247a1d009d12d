package dev.twinlane.host;

import dev.twinlane.io.BadInputException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * TLS for HTTP, where only the server shows a certificate. Bad files throw {@link
 * BadInputException}.
 */
public final class WebTls {
  /**
   * A certificate chain and key under this name, from a firm's own authority, serve in place of a
   * desk's.
   */
  public static final String OWN = "https";

  private WebTls() {}

  public static SSLContext server(Path certificates, String name) {
    String holder = Files.exists(CertificateFiles.certificateFile(certificates, OWN)) ? OWN : name;
    Path chain = CertificateFiles.certificateFile(certificates, holder);
    try {
      return build(
          SslContextBuilder.forServer(
              chain.toFile(), CertificateFiles.keyFile(certificates, holder).toFile()));
    } catch (SSLException | IllegalArgumentException e) {
      throw new BadInputException("cannot serve HTTPS with " + chain + ": " + e.getMessage());
    }
  }

  /** Trusts the cluster's authority, and whatever {@code https.crt} holds. */
  public static SSLContext client(Path certificates) {
    List<X509Certificate> trusted = new ArrayList<>();
    // Not through Certificates, which would have the JVM check Bouncy Castle's signed jars.
    trusted.add(
        Identity.readCertificate(
            CertificateFiles.certificateFile(certificates, CertificateFiles.AUTHORITY)));
    Path own = CertificateFiles.certificateFile(certificates, OWN);
    try (InputStream chain =
        Files.exists(own) ? Files.newInputStream(own) : InputStream.nullInputStream()) {
      CertificateFactory.getInstance("X.509")
          .generateCertificates(chain)
          .forEach(one -> trusted.add((X509Certificate) one));
      return build(SslContextBuilder.forClient().trustManager(trusted));
    } catch (IOException | CertificateException e) {
      throw new BadInputException("cannot trust " + own + ": " + e.getMessage());
    }
  }

  private static SSLContext build(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
