/**
 * A FIX 4.4 venue for trials. QuickFIX/J runs its sessions, so it shares no protocol code with the
 * gateway. It knows no epochs, and an order ID that comes twice trades twice.
 */
package dev.twinlane.fixvenue;
