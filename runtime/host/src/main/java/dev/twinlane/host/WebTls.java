package dev.twinlane.host;

import dev.twinlane.io.BadInputException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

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

  /** Returns when the first certificate of a firm's own chain ends, if there is such a chain. */
  public static Optional<Instant> ownEnd(Path certificates) throws IOException {
    Path chain = CertificateFiles.certificateFile(certificates, OWN);
    if (!Files.exists(chain)) {
      return Optional.empty();
    }
    try (InputStream in = Files.newInputStream(chain)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
          .map(one -> ((X509Certificate) one).getNotAfter().toInstant())
          .min(Instant::compareTo);
    } catch (CertificateException e) {
      throw new BadInputException("cannot serve HTTPS with " + chain + ": " + e.getMessage());
    }
  }

  /**
   * Trusts the cluster's authority, and whatever {@code https.crt} holds, but no revoked serial.
   */
  public static SSLContext client(Path certificates, Collection<String> revoked) {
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
      return build(SslContextBuilder.forClient().trustManager(trusting(trusted, revoked)));
    } catch (IOException | GeneralSecurityException e) {
      throw new BadInputException("cannot trust " + own + ": " + e.getMessage());
    }
  }

  private static TrustManagerFactory trusting(
      List<X509Certificate> trusted, Collection<String> revoked) throws GeneralSecurityException {
    PKIXBuilderParameters rules =
        new PKIXBuilderParameters(
            trusted.stream().map(one -> new TrustAnchor(one, null)).collect(Collectors.toSet()),
            null);
    // The JDK's own check asks servers of the authority, and a cluster's has none.
    rules.setRevocationEnabled(false);
    rules.addCertPathChecker(new NotRevoked(Set.copyOf(revoked)));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(rules));
    return factory;
  }

  private static final class NotRevoked extends PKIXCertPathChecker {
    private final Set<String> revoked;

    NotRevoked(Set<String> revoked) {
      this.revoked = revoked;
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolved)
        throws CertPathValidatorException {
      if (revoked.contains(CertificateFiles.serial((X509Certificate) certificate))) {
        throw new CertPathValidatorException("its certificate is revoked");
      }
    }
  }

  private static SSLContext build(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
