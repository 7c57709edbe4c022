from django.db import migrations


def mark_latecomers(apps, _):
    apps.get_model("shop", "Customer").objects.filter(id__gt=290).update(surname="Late")


class Migration(migrations.Migration):
    dependencies = [("shop", "0005_wider_keys")]
    operations = [
        migrations.RunPython(mark_latecomers),
        migrations.RemoveField("Customer", "fax"),
        migrations.RenameModel("Coupon", "Voucher"),
    ]
