package dev.twinlane.host;

import static dev.twinlane.host.CertificateFiles.AUTHORITY;
import static dev.twinlane.host.CertificateFiles.certificateFile;
import static dev.twinlane.host.CertificateFiles.keyFile;
import static dev.twinlane.host.CertificateFiles.read;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority. It writes {@code ca.crt}, and for each name a {@code .crt} and
 * a {@code .key}. Nodes issue nothing, so they run without the library that this class needs.
 */
public final class Certificates {
  /** How long before a certificate's end the operator is warned. */
  public static final Duration NOTICE = Duration.ofDays(30);

  /** Validity starts this far back, so that a machine whose clock is behind can still connect. */
  private static final Duration BACKDATED = Duration.ofDays(365);

  private static final Duration LIFETIME = Duration.ofDays(3650);

  private final X500Name authority;
  private final KeyPair authorityKeys;
  private final Instant now;

  private Certificates(int clusterId, KeyPair authorityKeys, Instant now) {
    this.now = now;
    this.authority = new X500Name("CN=Twinlane cluster " + clusterId);
    this.authorityKeys = authorityKeys;
  }

  /** Makes an authority, and a certificate and key for each name. Its own key is not written. */
  public static Certificates generate(Path directory, int clusterId, Collection<String> names)
      throws IOException {
    return generate(directory, clusterId, names, Instant.now());
  }

  /** Likewise, with their validity counted from {@code now}. */
  public static Certificates generate(
      Path directory, int clusterId, Collection<String> names, Instant now) throws IOException {
    KeyPair keys = newKeys();
    Certificates issuer = new Certificates(clusterId, keys, now);
    issuer.certify(
        issuer.authority, keys.getPublic(), List.of(), certificateFile(directory, AUTHORITY));
    for (String name : names) {
      issuer.issue(name, directory, directory);
    }
    return issuer;
  }

  /** Opens an authority whose key was saved, or throws {@link BadInputException}. */
  public static Certificates open(Path directory, int clusterId) {
    X509Certificate certificate = read(directory, AUTHORITY);
    PrivateKey key = Identity.readKey(directory, AUTHORITY, certificate);
    return new Certificates(clusterId, new KeyPair(certificate.getPublicKey(), key), Instant.now());
  }

  /** Writes the authority's key, so that {@link #open} can add names later. */
  public void saveKey(Path directory) throws IOException {
    writeKey(keyFile(directory, AUTHORITY), authorityKeys.getPrivate());
  }

  /** Writes a new key for a name, and then its certificate. */
  public void issue(String name, Path keyDirectory, Path certificateDirectory) throws IOException {
    issue(name, List.of(), keyDirectory, certificateDirectory);
  }

  /** Likewise, for a server that HTTPS clients know by these host names or addresses. */
  public void issue(String name, List<String> hosts, Path keyDirectory, Path certificateDirectory)
      throws IOException {
    KeyPair keys = newKeys();
    writeKey(keyFile(keyDirectory, name), keys.getPrivate());
    certify(
        new X500Name("CN=" + name),
        keys.getPublic(),
        hosts,
        certificateFile(certificateDirectory, name));
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK cannot make P-256 keys", e);
    }
  }

  private void certify(X500Name subject, PublicKey key, List<String> hosts, Path file)
      throws IOException {
    try {
      ContentSigner signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
      write(file, "CERTIFICATE", sign(subject, key, hosts, signer), "rw-r--r--");
    } catch (OperatorCreationException | NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK cannot sign with P-256 keys", e);
    }
  }

  private static void writeKey(Path file, PrivateKey key) throws IOException {
    write(file, "PRIVATE KEY", key.getEncoded(), "rw-------");
  }

  private byte[] sign(X500Name subject, PublicKey key, List<String> hosts, ContentSigner signer)
      throws IOException, NoSuchAlgorithmException {
    JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
    boolean isAuthority = subject.equals(authority);
    X509v3CertificateBuilder draft =
        new JcaX509v3CertificateBuilder(
                authority,
                new BigInteger(127, new SecureRandom()),
                Date.from(now.minus(BACKDATED)),
                Date.from(now.plus(LIFETIME)),
                subject,
                key)
            // Strict clients, such as Python 3.13, want both identifiers.
            .addExtension(
                Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                ids.createAuthorityKeyIdentifier(authorityKeys.getPublic()))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
            .addExtension(
                Extension.keyUsage,
                true,
                new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
    if (!hosts.isEmpty()) {
      GeneralName[] names = hosts.stream().map(Certificates::hostName).toArray(GeneralName[]::new);
      draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    return draft.build(signer).getEncoded();
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static void write(Path file, String label, byte[] der, String permissions)
      throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    WholeFiles.replace(
        file,
        "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n",
        permissions);
  }
}
